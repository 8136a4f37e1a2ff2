.PHONY: stores test lint setup

test: setup lint
	cargo build --workspace --locked
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

setup:
	scripts/setup

# Every real store's plan on five seeds. STORES_FLAGS="--jobs 4" suits a large machine.
stores:
	scripts/install-stores
	cargo build --release --locked
	scripts/stores $(STORES_FLAGS)
