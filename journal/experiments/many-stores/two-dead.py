#!/usr/bin/env python3
"""two-dead.py PROGRAM: kills two of 24 stores that share partitions, and sets the calls that fail against the map."""
import collections, concurrent.futures, hashlib, itertools, json, os, subprocess, sys, tempfile, time, urllib.request


def call(url, token, body=None):
    headers = {'Authorization': 'Bearer ' + token, 'Content-Type': 'application/json'}
    try:
        return json.load(urllib.request.urlopen(urllib.request.Request(url, body and json.dumps(body).encode(), headers), timeout=30))
    except OSError:
        return None


with tempfile.TemporaryDirectory() as folder:
    up = subprocess.Popen([sys.argv[1], 'up', '--dir', folder, '--empty', '--stores', '24', '--gateways', '1', '--networks', 'norvale'],
                          env=os.environ | {'GOMAXPROCS': '1'}, stdout=subprocess.DEVNULL)
    try:
        while not os.path.exists(folder + '/cluster.json') and up.poll() is None:
            time.sleep(0.1)
        lab = json.load(open(folder + '/cluster.json'))
        network = lab['networks']['norvale']
        operator, live = network['operator_token'], network['urls']
        crew = call(live[0] + '/v1/sources', operator, {'name': 'crew', 'authority': 'crew', 'level': network['levels'][1]})['token']
        layout, things, seqs = call(live[0] + '/v1/partitions', operator), range(1000), itertools.count(1)

        def write(i):
            report = {'seq': next(seqs), 'thing': f'road/{i}', 'attribute': 'status', 'value': 'open'}
            answer = call(live[i % len(live)] + '/v1/observations', crew, {'boot': 'b', 'observations': [report]})
            return answer and 'error' not in json.dumps(answer)

        def read(i):
            return call(f'{live[i % len(live)]}/v1/fact?thing=road/{i}&attribute=status', operator)

        def failures(do):
            with concurrent.futures.ThreadPoolExecutor(16) as pool:
                return {i for i, answer in zip(things, pool.map(do, things)) if not answer}

        assert not failures(write) and not failures(read)
        pairs = collections.Counter(pair for replicas in layout['replicas'] for pair in itertools.combinations(sorted(replicas), 2))
        (pair, shared), = pairs.most_common(1)
        for node in lab['nodes']:
            if node.get('url') in [layout['urls'][i] for i in pair]:
                subprocess.run([sys.argv[1], 'fault', '--dir', folder, 'kill', node['name']], check=True)
                live.remove(node['url'])
        doomed = {i for i in things if set(pair) <= set(layout['replicas'][hashlib.sha256(f'road/{i}'.encode()).digest()[0]])}
        print(f'{shared} partitions, with {len(doomed)} of {len(things)} things, have no majority')
        for do in read, write:
            failed = failures(do)
            print(f'{do.__name__}: {len(failed & doomed)} of those failed, and {len(failed - doomed)} others')
    finally:
        up.terminate()
        up.wait()
