#!/usr/bin/env bash
# Starts one machine's parts of a drill of many networks on two hubs. See "A state across machines" in internal/testkit/drill/README.md.
set -euo pipefail
if (($# < 4)); then
	echo "usage: $0 INDEX DIR HOST,HOST,... NETWORKS [FLAGS OF entente drill]" >&2
	exit 2
fi
index=$1 dir=$2 networks=$4
IFS=, read -ra machines <<<"$3"
shift 4
if ((${#machines[@]} < 7 || networks < 5)); then
	echo "$0: give at least 7 machines and 5 networks" >&2
	exit 2
fi

# The parts are the conductor, and then each network's store, gateway and swarm.
places=(0) settings=("") hosts=()
for ((n = 0; n < networks; n++)); do
	if ((n < 3)); then
		at=$((n + 1)) setting=""
	elif ((n == networks - 1)); then
		at=4 setting="ENTENTE_MEMORY=2GiB"
	else
		at=$((6 + (n - 3) % (${#machines[@]} - 6))) setting="ENTENTE_MEMORY=2GiB GOMAXPROCS=2"
	fi
	# A swarm takes a gigabyte or more of the full storm, so they are spread.
	places+=("$at" "$at" $((n == 2 ? 0 : n < 2 || n % 3 == 0 ? 5 : 6 + n % (${#machines[@]} - 6))))
	settings+=("$setting" "$setting" "")
done
# A hub's gateway needs a port for each network.
for part in "${!places[@]}"; do
	hosts+=("${machines[places[part]]}:$((7400 + part * (networks + 8)))")
done

mkdir -p "$dir"
ulimit -n "$(ulimit -Hn)"
drill=("${ENTENTE:-entente}" drill --networks "$networks" --hubs 2 --hosts "$(IFS=, && echo "${hosts[*]}")" "$@")
for ((part = 1; part < ${#places[@]}; part++)); do
	if ((places[part] == index)); then
		# shellcheck disable=SC2086 # the settings are words
		env ${settings[part]} "${drill[@]}" --index "$part" --dir "$dir/$part" >"$dir/$part.log" 2>&1 &
	fi
done
if ((index == 0)); then
	"${drill[@]}" --index 0 --dir "$dir/0"
fi
wait
