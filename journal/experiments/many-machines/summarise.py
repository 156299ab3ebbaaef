#!/usr/bin/env python3
"""summarise.py RESULTS: the machines' load through a drill, from a folder of results for each machine."""
import collections, datetime, glob, gzip, json, os, re, sys

loads, kinds = {}, collections.defaultdict(list)
for folder in glob.glob(sys.argv[1] + '/*/'):
    if not os.path.exists(folder + 'load.txt.gz'):
        continue
    node = [os.path.basename(p)[:-7] for p in glob.glob(folder + '*-*-*.log.gz')]
    name = node[0] if node else os.path.basename(folder[:-1])
    kind = name.split('-')[1] if node else 'swarm'
    if os.path.exists(folder + 'stores.log.gz'):
        kind, conductor = 'conductor', folder
    rows = [line.split() for line in gzip.open(folder + 'load.txt.gz', 'rt')]
    loads[name] = [dict(zip(rows[0], map(float, row))) for row in rows if row[0] != 'time']
    kinds[kind].append((name, os.path.basename(folder[:-1])))
    if kind == 'conductor':
        last = max(i for i, row in enumerate(rows) if row[0] == 'time')
        began = float(rows[last + 1][0])

marks = re.findall(r'^ *([\d.]+)s  (starting|enrolling|cutting|storm: all|taking|going|link up|imported in|merged in|checking)', gzip.open(conductor + 'part.log.gz', 'rt').read(), re.M)
for (start, phase), (end, _) in zip(marks, marks[1:] + [(1e9, '')]):
    print(f'== {phase}: {start} to {end} s, from {datetime.datetime.fromtimestamp(began + float(start)):%T.%f}')
    for kind, names in sorted(kinds.items()):
        used = []
        for name, machine in names:
            rows = [r for r in loads[name] if float(start) - .5 <= r['time'] - began <= float(end) + .5 and (r['node'] or name == machine)]
            if len(rows) > 1:
                a, b = rows[0], rows[-1]
                rate = {k: round((b[k] - a[k]) / (b['time'] - a['time'])) for k in ('busy', 'steal', 'part', 'node', 'dialled', 'sent', 'resent')}
                used.append((name + '@' + machine, rate | {'mib': int(max(r['node_mib'] + r['part_mib'] for r in rows))}))
        if used:
            spread = {k: sorted(u[k] for _, u in used) for k in used[0][1]}
            print(f'  {kind:9}', *(f'{k} {v[len(v) // 2]}/{v[-1]}' for k, v in spread.items()), 'busiest', max(used, key=lambda u: u[1]['busy'])[0])
