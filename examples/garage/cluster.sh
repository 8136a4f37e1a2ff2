#!/usr/bin/env bash
# Runs a node of Garage, or sets up a new cluster of up to five: cluster.sh start NUMBER ADDRESS... | setup ADDRESS...
set -euo pipefail
garage=${GARAGE:-/opt/garage/bin/garage}

# A node's id is its public key, and peers must know it to reconnect. Node N's private key is N in 32 digits.
ids=(
  1d3ac5af95f0324386f4680ca5fffa3c7a50d3f78cbb24c424d4db1dca117e0d
  8b73bf218288732ffa4130e23812e7e41cc72abfc6de3830e77303b480b8bede
  afb55b2e3ff9ccf311347f3c7ad1239372e8353bcf968a53a680eb5d2e49a525
  fa703893e0340e8ab08fd68242687b01f60e99b8a030fc70026c7f251ca8b5d1
  1ba899910ee4d3388eda4ef5bbab37aba6652f5695c8c0295ae426fd0636aa71
)
GARAGE_RPC_SECRET=$(printf %064d 1)
export GARAGE_RPC_SECRET

start() {
  local number=$1 addresses=("${@:2}") peers=""
  for index in "${!addresses[@]}"; do peers+="\"${ids[index]}@${addresses[index]}:3901\", "; done
  umask 077
  mkdir -p /data/meta
  { printf %032d "$number"; basenc --base16 --decode <<<"${ids[number - 1]^^}"; } >/data/meta/node_key
  cat >/run/garage.toml <<END
metadata_dir = "/data/meta"
data_dir = "/data/blocks"
db_engine = "${DB_ENGINE:-lmdb}"
metadata_fsync = true
data_fsync = true
replication_factor = 3
bootstrap_peers = [$peers]
rpc_bind_addr = "${addresses[number - 1]}:3901"
rpc_public_addr = "${addresses[number - 1]}:3901"
rpc_timeout_msec = ${RPC_TIMEOUT_MS:-1000}
[s3_api]
s3_region = "test"
api_bind_addr = "${addresses[number - 1]}:3900"
END
  RUST_LOG=garage=warn exec "$garage" --config /run/garage.toml server
}

setup() {
  local addresses=("$@")
  export GARAGE_RPC_HOST=${ids[0]}@$1:3901
  for index in "${!addresses[@]}"; do
    [ "$index" = 0 ] || "$garage" node connect "${ids[index]}@${addresses[index]}:3901"
    "$garage" layout assign --zone test --capacity 1G "${ids[index]}"
  done
  "$garage" layout apply --version 1
  # The credentials are made up, and client.py has the same.
  until "$garage" key import --yes -n test "GK$(printf %024d 1)" "$(printf %064d 1)"; do sleep 0.2; done
  "$garage" bucket create test
  "$garage" bucket allow --read --write --key test test
}

"$@"
