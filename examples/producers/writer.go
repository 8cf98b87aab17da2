// A writer for Go that stores each record once and in order, with the standard library alone.
// Copy the type. As a program it appends the lines of its input to a JSON stream that exists:
//
//	go run writer.go http://127.0.0.1:4437/v1/stream/orders/1 < records.jsonl
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

// Writer appends to one stream. Goroutines may share it, and then take turns.
type Writer struct {
	url, token, id string
	mutex          sync.Mutex
	seq            int
	failure        error
}

// NewWriter makes a writer with a producer ID of its own. The token may be empty.
func NewWriter(url, token string) (*Writer, error) {
	id := make([]byte, 16)
	_, err := rand.Read(id)
	return &Writer{url: url, token: token, id: hex.EncodeToString(id)}, err
}

// Append stores all of the records or none, and returns once they are durable. It retries until ctx ends.
// After an error they may have been stored, and every later call fails, so that nothing lands behind a gap.
func (w *Writer) Append(ctx context.Context, records ...any) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure == nil && len(records) > 0 {
		w.failure = w.store(ctx, records)
		w.seq++
	}
	return w.failure
}

func (w *Writer) store(ctx context.Context, records []any) error {
	body, err := json.Marshal(records)
	if err != nil {
		return err
	}
	for backoff := 50 * time.Millisecond; ; {
		pause, err := w.attempt(ctx, body, backoff)
		if pause == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %v", ctx.Err(), err)
		case <-time.After(pause):
		}
		if backoff < time.Second {
			backoff *= 2
		}
	}
}

// attempt returns the pause before the next attempt, which is 0 if there is to be none.
func (w *Writer) attempt(ctx context.Context, body []byte, backoff time.Duration) (time.Duration, error) {
	// A node may hold a request for 10 s in a failover.
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "POST", w.url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	// Every attempt has the same three values, by which the stream knows a repeat.
	request.Header.Set("Producer-Id", w.id)
	request.Header.Set("Producer-Epoch", "0")
	request.Header.Set("Producer-Seq", strconv.Itoa(w.seq))
	if w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return backoff, err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	status := response.StatusCode
	// Only a node's answer has this header. A proxy's login page does not.
	if status/100 == 2 && response.Header.Get("Producer-Seq") != "" {
		return 0, nil
	}
	err = fmt.Errorf("status %d: %s", status, text)
	if status != 408 && status != 429 && status < 500 {
		return 0, err
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return backoff + time.Duration(seconds)*time.Second, err
}

func main() {
	writer, err := NewWriter(os.Args[1], os.Getenv("FRESHET_TOKEN"))
	lines := bufio.NewScanner(os.Stdin)
	for err == nil && lines.Scan() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		err = writer.Append(ctx, json.RawMessage(lines.Bytes()))
		cancel()
	}
	if err == nil {
		err = lines.Err()
	}
	if err != nil {
		log.Fatal(err)
	}
}
