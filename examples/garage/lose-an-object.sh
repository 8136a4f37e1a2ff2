#!/usr/bin/env bash
# Shows, with only curl, that Garage loses an acknowledged object when a client hangs up while it overwrites that object.
#
#     lose-an-object.sh PATH_TO_GARAGE [TRIES] [BYTES]
#
# It runs three nodes on ports 3910 to 3931 of loopback. Each try puts an object, overwrites it from a client that hangs up
# within 60 ms, and gets it. Either version would be right. The exit code is 1 if a GET answers 404.
set -euo pipefail
garage=$1 tries=${2:-300} bytes=${3:-8192} folder=$(mktemp -d)
export GARAGE_CONFIG_FILE=$folder/1.toml RUST_LOG=warn
key=GK$(printf %024d 1) secret=$(printf %064d 1) # made up

trap 'jobs -p | xargs kill; wait; rm -r "$folder"' EXIT
for node in 1 2 3; do
  cat >"$folder/$node.toml" <<END
metadata_dir = "$folder/meta$node"
data_dir = "$folder/data$node"
metadata_fsync = true
replication_factor = 3
rpc_bind_addr = "127.0.0.1:39${node}1"
rpc_public_addr = "127.0.0.1:39${node}1"
rpc_secret = "$secret"
[s3_api]
s3_region = "garage"
api_bind_addr = "127.0.0.1:39${node}0"
END
  "$garage" --config "$folder/$node.toml" server 2>"$folder/$node.log" &
done
{
  for node in 1 2 3; do
    for _ in $(seq 100); do "$garage" --config "$folder/$node.toml" status 2>/dev/null && break; sleep 0.2; done
    id=$("$garage" --config "$folder/$node.toml" node id --quiet)
    [ $node = 1 ] || "$garage" node connect "$id"
    "$garage" layout assign --zone one --capacity 1G "${id%@*}"
  done
  "$garage" layout apply --version 1
  sleep 2
  "$garage" key import --yes -n test "$key" "$secret"
  "$garage" bucket create test
  "$garage" bucket allow --read --write --key test test
} >/dev/null

# Prints the status of a request for the object $1.
s3() {
  curl --silent --noproxy '*' --output /dev/null --write-out '%{http_code}' --aws-sigv4 aws:amz:garage:s3 --user "$key:$secret" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:3910/test/$1" "${@:2}" || true
}
put() { head -c "$bytes" /dev/urandom | s3 "$@" --request PUT --data-binary @-; }

for try in $(seq "$tries"); do
  [ "$(put "$try")" = 200 ] || exit 2
  put "$try" --max-time "$(printf 0.%03d $((1 + RANDOM % 60)))" >/dev/null
done
sleep 2
lost=0
for try in $(seq "$tries"); do
  [ "$(s3 "$try")" != 404 ] || lost=$((lost + 1))
done
echo "$lost of $tries acknowledged objects are gone"
[ "$lost" = 0 ]
