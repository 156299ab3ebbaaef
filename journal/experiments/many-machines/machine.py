#!/usr/bin/env python3
"""What each machine of a large drill does besides its part. DIR is the drill's --dir.

  sample DIR          Print this machine's load each second, until its part has exited.
  wait LOG SECONDS    On the conductor: show new progress until it ends, stalls, or that time has passed.
  nodes DIR           On the conductor: print every store's /v1/node.
  look DIR INTO       Save the running node's goroutines and heap.
"""
import concurrent.futures, glob, json, os, re, ssl, sys, time, urllib.request

STALL = 60  # seconds in which nothing is saved or imported


def read(path):
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ''


def usage(pid):
    """Returns a process's ticks and resident MiB."""
    fields = read(f'/proc/{pid}/stat').rpartition(')')[2].split()
    return (int(fields[11]) + int(fields[12]), int(fields[21]) // 256) if fields else (0, 0)


def sample(folder):
    part = read(folder + '/pid').strip()
    print('time busy idle steal part part_mib node node_mib free_mib dialled sent resent')
    while os.path.exists('/proc/' + part):
        node = ''.join(map(read, glob.glob(f'/proc/{part}/task/*/children'))).split() or ['none']
        cpu = list(map(int, read('/proc/stat').split()[1:9]))
        tcp = dict(zip(*[line.split() for line in read('/proc/net/snmp').splitlines() if line.startswith('Tcp:')]))
        free = int(re.search(r'MemAvailable: *(\d+)', read('/proc/meminfo'))[1]) // 1024
        print(f'{time.time():.1f}', sum(cpu[:3] + cpu[5:7]), cpu[3] + cpu[4], cpu[7], *usage(part), *usage(node[0]), free,
              tcp['ActiveOpens'], tcp['OutSegs'], tcp['RetransSegs'], flush=True)
        time.sleep(1)


def wait(log, seconds, until='^exit '):
    shown, end = int(read(log + '.shown') or 0), time.time() + float(seconds)
    while time.time() < end:
        text = read(log)
        counts = re.findall(r'^ *([\d.]+)s  (?:storm|merge): ([\d,]+) of', text, re.M)
        still = [float(at) for at, n in counts if n == counts[-1][1]]
        if re.search(until, text[shown:], re.M) or re.search('^exit ', text, re.M):
            break
        if still and still[-1] - still[0] > STALL and re.search('storm:|merge:', text.splitlines()[-1]):
            print('STALLED')
            break
        time.sleep(0.5)
    text = read(log)
    print(''.join(line[:330] + '\n' for line in text[shown:].splitlines()))
    with open(log + '.shown', 'w') as f:
        f.write(str(len(text)))


def nodes(folder):
    lab = json.loads(read(folder + '/lab.json'))
    trust = {name: ssl.create_default_context(cafile=n.get('ca')) for name, n in lab['networks'].items()}

    def ask(store):
        token = lab['networks'][store['network']]['operator_token']
        request, asked = urllib.request.Request(store['url'] + '/v1/node', headers={'Authorization': 'Bearer ' + token}), time.time()
        try:
            reply = urllib.request.urlopen(request, timeout=10, context=trust[store['network']])
            answer = json.load(reply) | {'passed_over': 'Entente-Slow' in reply.headers}
        except OSError as e:
            answer = {'error': str(e)}
        return json.dumps({'msg': store['name'], 'seconds': time.time() - asked, 'answer': answer})

    with concurrent.futures.ThreadPoolExecutor(128) as pool:
        print(*pool.map(ask, [n for n in lab['nodes'] if n['role'] == 'store']), sep='\n')


def look(folder, into):
    for path in glob.glob(folder + '/networks/*/nodes/*/pprof.url'):
        for kind in 'goroutine', 'heap':
            with open(f'{into}.{kind}.pprof', 'wb') as f:
                f.write(urllib.request.urlopen(read(path).strip() + '/' + kind, timeout=15).read())


{'sample': sample, 'wait': wait, 'nodes': nodes, 'look': look}[sys.argv[1]](*sys.argv[2:])
