.PHONY: test test-quick demo book lint lint-go deny release setup compiler compiled stores fuzz mutants audit cheats packet-audit promises audit-kit audit-programs

is_root := $(filter 0,$(shell id -u))

ifdef is_root
# The set-up waits for the network and the compiler for the cores, so they go side by side.
test:
	scripts/install-packages build-essential python3 python3-venv default-jdk-headless
	scripts/setup & $(MAKE) --no-print-directory compiled; failed=$$?; wait $$! && exit $$failed
	scripts/test
else
test: compiler lint
	scripts/test
endif

# The tests that start no cluster. They need no root and no system package.
test-quick: compiler
	scripts/test --profile quick

# A pass, and then a violation with its witness. Without root it installs nothing, and leaves power loss out.
demo: compiler
	$(if $(is_root),scripts/install-packages gcc libc6-dev e2fsprogs)
	cargo build --release --locked
	scripts/demo

# Root is about to install one. Anyone else is told in a line, and not by twenty errors from cargo.
compiler:
	@[ -n "$(is_root)" ] || command -v cc >/dev/null || \
		{ echo "Nothing can be built without a C compiler. As root: apt-get install gcc libc6-dev" >&2; exit 1; }

# A Cargo project outside the workspace.
BLIND_BROKER = bench/blind/internal/broker/Cargo.toml

lint:
	scripts/docs check
	scripts/install-tools
	scripts/lint-python
	scripts/lint-java
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo fmt --manifest-path $(BLIND_BROKER) --check
	cargo clippy --manifest-path $(BLIND_BROKER) --target-dir target/blind-broker --all-targets --locked -- -D warnings

# Apart from `lint`, since the benchmarks' modules need a later Go than Debian's.
lint-go:
	scripts/lint-go

# The dependencies' licences, sources and security advisories. The last are fetched from GitHub.
deny:
	scripts/install-tools
	.tools/dev/bin/cargo-deny --locked check $(DENY_CHECKS)

# A static archive, a Debian package and an OCI image, in target/dist. Needs root.
release:
	scripts/release

# Needs mdbook. Writes target/book.
book:
	scripts/docs book

compiled: lint
	cargo test --workspace --locked --no-run

setup:
	scripts/setup

# Every real store's plan on five seeds. STORES_FLAGS="--jobs 4" suits a large machine.
stores:
	scripts/install-stores
	cargo build --release --locked
	scripts/stores $(STORES_FLAGS)

# The three audits, one at a time. Each runs even if an earlier one failed.
audit:
	$(MAKE) --keep-going --jobs=1 cheats packet-audit promises

# Holds runs against a packet capture while the tester's own processes fail. Needs root and Go.
packet-audit: audit-programs
	python3 -B tests/audit here $(AUDIT_FLAGS)

# Holds runs against tests/promises/PROMISES.md while the tester's own processes fail. Needs root.
promises:
	scripts/setup
	cargo build --release --locked
	python3 -B tests/promises $(PROMISES_FLAGS)

# Stores, plans and teams that try to get a verdict or an access that they don't deserve. Needs root.
cheats:
	scripts/setup
	cargo build --workspace --locked
	python3 -B tests/audit/cheats $(CHEATS_FLAGS)

# What separate machines need for it: see docs/results/audit.md.
audit-kit: audit-programs
	python3 -B tests/audit pack target/kit

audit-programs:
	scripts/setup redis-server redis-tools
	cargo build --workspace --locked
	go -C bench/checker/porcupine build -o $(CURDIR)/target/debug/porcupine .

# Needs cargo-fuzz.
FUZZ_SECONDS = 300
fuzz: fuzz-jsonl fuzz-edn fuzz-frames fuzz-relay fuzz-wire fuzz-request fuzz-attribution fuzz-elf fuzz-report fuzz-code_map
fuzz-%:
	mkdir -p fuzz/corpus/$*
	cargo fuzz run --sanitizer none $* fuzz/corpus/$* fuzz/seeds/$* -- -max_total_time=$(FUZZ_SECONDS) -timeout=10

# Needs cargo-mutants. A mutant that hangs is caught. One that survives must be explained in survivors.txt.
mutants: SHELL = bash
mutants:
	ulimit -v 8000000; cargo mutants -p verifier -p verdict --file 'crates/check/verifier/**' \
		--file 'crates/check/verdict/src/decision/**' --jobs 4 --timeout 45 $(MUTANTS) \
		|| [ $$? -le 3 -a -s mutants.out/caught.txt ]
	@! sed -E 's/:[0-9]+:[0-9]+//' mutants.out/missed.txt | sort | comm -23 - <(sort crates/check/verifier/survivors.txt) \
		| sed 's/^/unexplained: /' | grep .
