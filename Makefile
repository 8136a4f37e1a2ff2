.PHONY: test lint setup

test: setup lint
	cargo build --workspace --locked
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

setup:
	scripts/setup
