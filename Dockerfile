# The `lockstep` command, and what a worker needs to interpret a program. PYTHON must be the clients' version.
ARG PYTHON=3.11

FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_STRIP=true \
    cargo build --locked --release --bin lockstep

FROM python:${PYTHON}-slim-bookworm
RUN pip install --no-cache-dir cloudpickle==3.1.3 numpy==2.4.6
COPY python/lockstep /opt/lockstep/lockstep
RUN python -m compileall -q /opt/lockstep
ENV PYTHONPATH=/opt/lockstep
COPY --from=build /source/target/release/lockstep /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["lockstep"]
