"""Usage: FIRST_HOST PORT INDEX COUNT. Returns at the same time on all machines."""
import socket, sys, time
host, port, index, count = sys.argv[1], *map(int, sys.argv[2:5])
deadline = time.time() + 40
if index == 0:
    server = socket.create_server(("0.0.0.0", port), backlog=2048); peers = []
    try:
        while len(peers) < count - 1:
            server.settimeout(max(0.01, deadline - time.time())); peers.append(server.accept()[0])
    except OSError: pass
    start = time.time() + 1.5
    for peer in peers: peer.sendall(repr(start).encode())
else:
    start = 0.0
    while start == 0 and time.time() < deadline + 10:
        try:
            connection = socket.create_connection((host, port), 10); connection.settimeout(50); start = float(connection.recv(64))
        except (OSError, ValueError): time.sleep(0.5)
time.sleep(max(0, start - time.time()))
