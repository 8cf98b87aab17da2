// A writer for Java 11 or later that stores each record once and in order, with the standard library alone.
// Copy the class. As a program it appends the lines of its input to a JSON stream that exists:
//
//   java StreamWriter.java http://127.0.0.1:4437/v1/stream/orders/1 < records.jsonl

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** Appends to one stream. Threads may share it, and then take turns. */
public final class StreamWriter {
    private static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final URI url;
    private final String token;
    private final String id = UUID.randomUUID().toString();
    private long seq;
    private boolean hasFailed;

    /** The token may be null. */
    public StreamWriter(URI url, String token) {
        this.url = url;
        this.token = token;
    }

    /**
     * Stores all of the records, each a JSON text, or none, and returns once they are durable. After an
     * exception they may have been stored, and every later call fails, so that nothing lands behind a gap.
     */
    public synchronized void append(List<String> records) throws IOException, InterruptedException {
        if (hasFailed) throw new IOException("an earlier append has failed; see what the stream holds");
        if (records.isEmpty()) return;
        // Every attempt has the same three producer headers, by which the stream knows a repeat.
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
            .timeout(Duration.ofSeconds(15)) // A node may hold a request for 10 s in a failover.
            .header("Content-Type", "application/json")
            .header("Producer-Id", id)
            .header("Producer-Epoch", "0")
            .header("Producer-Seq", Long.toString(seq))
            .POST(HttpRequest.BodyPublishers.ofString("[" + String.join(",", records) + "]"));
        if (token != null) request.header("Authorization", "Bearer " + token);
        hasFailed = true;
        store(request.build());
        hasFailed = false;
        seq++;
    }

    private static void store(HttpRequest request) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (long backoffMs = 50; ; backoffMs = Math.min(2 * backoffMs, 1000)) {
            IOException failure;
            boolean mayPass = true;
            long retryAfterMs = 0;
            try {
                HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
                int status = response.statusCode();
                // Only a node's answer has this header. A proxy's login page does not.
                if (status / 100 == 2 && response.headers().firstValue("Producer-Seq").isPresent()) return;
                failure = new IOException("status " + status + ": " + response.body());
                mayPass = status == 408 || status == 429 || status >= 500;
                String seconds = response.headers().firstValue("Retry-After").orElse("");
                if (seconds.matches("\\d{1,2}")) retryAfterMs = 1000 * Long.parseLong(seconds);
            } catch (IOException error) {
                failure = error;
            }
            if (!mayPass || System.nanoTime() - deadline > 0) throw failure;
            Thread.sleep(backoffMs + retryAfterMs);
        }
    }

    public static void main(String[] args) throws Exception {
        StreamWriter writer = new StreamWriter(URI.create(args[0]), System.getenv("FRESHET_TOKEN"));
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = lines.readLine()) != null; ) writer.append(List.of(line));
    }
}
