# The `lockstep` command alone. Workers need no Python: a client compiles a program before it submits it.
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_STRIP=true \
    cargo build --locked --release --bin lockstep

FROM debian:bookworm-slim
# To check a bucket's certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/lockstep /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["lockstep"]
