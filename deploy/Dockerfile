# From the repository's root: git archive HEAD | docker build -f deploy/Dockerfile -t freshet -
# This file has been linted, but never built. See README.md beside it.

FROM rust:1.95-bookworm AS toolchain

FROM toolchain AS build
WORKDIR /src
COPY . .
RUN cargo build --profile dist --locked && strip target/dist/freshet

# With `--build-context server=target/optimised`, the server of scripts/optimise takes this stage's place.
FROM scratch AS server
COPY --from=build /src/target/dist/freshet /

FROM debian:bookworm-slim
COPY --from=toolchain /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=server /freshet /usr/local/bin/
# Only a node with no --sql and no --store writes here.
RUN install -d -o 10001 -g 10001 /var/lib/freshet
WORKDIR /var/lib/freshet
USER 10001:10001

# On these addresses a node starts only with FRESHET_AUTH_KEYS and TLS, or FRESHET_ALLOW_ANONYMOUS.
ENV FRESHET_LISTEN=0.0.0.0:4437 FRESHET_ADMIN_LISTEN=0.0.0.0:4438
# A container without its volume must not serve an empty cluster. Run `init` once instead.
ENV FRESHET_MUST_EXIST=true
EXPOSE 4437 4438 4439
ENTRYPOINT ["freshet"]
CMD ["serve"]
