# shellcheck shell=sh
# What scripts/test and scripts/demo install. They source this from the repository's root.
# Each function does nothing when the machine already has what it provides.

have() { command -v "$1" >/dev/null 2>&1; }

fail() {
    echo "error: $*" >&2
    exit 1
}

install_system_packages() {
    have apt-get || fail "install this system's equivalent of the Debian packages '$*', and try again"
    echo "Installing $*" >&2
    as_root=
    [ "$(id -u)" = 0 ] || as_root=sudo
    [ -z "$as_root" ] || have sudo || fail "as root, run 'apt-get install $*', and try again"
    $as_root apt-get update -qq
    $as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@" >/dev/null
}

need_debian_packages() {
    for package; do
        if [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" != installed ]; then
            install_system_packages "$@"
            return
        fi
    done
}

need_operations_packages() {
    # shellcheck disable=SC2046 # One word for each package.
    need_debian_packages $(sed '/^#/d' tests/operations/debian-packages.txt)
}

# Rust no older than the workspace's rust-version, and the C compiler that some dependencies need.
need_rust() {
    have cc || install_system_packages build-essential
    wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin"
    if ! have cargo; then
        have curl || install_system_packages curl ca-certificates
        echo "Installing Rust $wanted" >&2
        installer=$(curl --proto '=https' -sSf https://sh.rustup.rs)
        sh -c "$installer" rustup-init -y --no-modify-path --profile minimal --default-toolchain "$wanted"
    fi
    found=$(cargo --version | cut -d' ' -f2)
    if [ "$(printf '%s\n' "$wanted" "$found" | sort -V | head -n 1)" != "$wanted" ]; then
        have rustup || fail "Lockstep needs Rust $wanted and found $found; see https://rustup.rs"
        rustup toolchain install --profile minimal "$wanted"
        export RUSTUP_TOOLCHAIN="$wanted"
    fi
}

need_linters() {
    if ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
        have rustup || fail "install rustfmt and clippy the way that cargo was installed, and try again"
        rustup component add rustfmt clippy
    fi
}

# The tests start their processes with setpriv, and the benchmarks that they run need Python and ss.
need_test_commands() {
    setpriv --pdeathsig KILL true 2>/dev/null || install_system_packages util-linux
    have python3 || install_system_packages python3
    have curl || install_system_packages curl
    have ss || install_system_packages iproute2
    have strace || install_system_packages strace
}

# One test process holds the sockets of many clusters' proxies, which are more than a login's usual 1,024 files.
# shellcheck disable=SC3045 # dash, bash and busybox all have these options.
need_open_files() {
    [ "$(ulimit -Sn)" -ge 65536 ] || ulimit -Sn 65536 2>/dev/null || ulimit -Sn "$(ulimit -Hn)"
}

# One build serves every script that runs the command. With other packages, Cargo would choose other features, build
# much again, and replace the binary under tests that are running.
need_test_build() { cargo test --locked --workspace --no-run "$@"; }

is_large_machine() { [ "$(nproc)" -ge 16 ]; }

# Sets $python to one that can make virtual environments.
need_python() {
    python=${PYTHON:-python3}
    "$python" -c 'import ensurepip' 2>/dev/null || install_system_packages python3 python3-venv
    "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' ||
        fail "the tests need Python 3.11 or later; set PYTHON to one"
}

# Makes the virtual environment $1 hold what the file $2 lists.
need_venv() {
    # The copy is made last, so an installation that was interrupted or is out of date is done again.
    if cmp -s "$2" "$1/requirements.txt"; then return 0; fi
    need_python
    echo "Installing $2 into $1" >&2
    "$python" -m venv --clear "$1"
    "$1/bin/python" -m pip install --quiet --disable-pip-version-check --no-compile -r "$2"
    cp "$2" "$1/requirements.txt"
}

# Makes the folder $1 hold what the lock file in the folder $2 lists, with the npm of the virtual environment $3.
need_npm_packages() {
    if cmp -s "$2/package-lock.json" "$1/installed.json"; then return 0; fi
    echo "Installing $2 into $1" >&2
    mkdir -p "$1"
    rm -f "$1/installed.json"
    cp "$2/package.json" "$2/package-lock.json" "$1"
    "$3/bin/npm" ci --prefix "$1" --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel error >/dev/null
    cp "$2/package-lock.json" "$1/installed.json"
}

# What crates/testkit, python/tests and scripts/lint need from PyPI, unless LOCKSTEP_TEST_VENV already has them.
need_test_venv() {
    [ -n "${LOCKSTEP_TEST_VENV:-}" ] || need_venv target/venv crates/testkit/requirements.txt
}

# What tests/operations needs from PyPI and npm.
need_operations_tools() {
    need_venv target/operations-venv tests/operations/requirements.txt
    need_venv target/airflow-venv tests/operations/airflow/requirements.txt
    need_npm_packages target/azurite tests/operations/azurite target/operations-venv
}
