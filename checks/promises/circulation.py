"""The optimum against which P5 is scored."""


def compute_circulation(debts: list[list[int]]) -> int:
    """Return the maximum circulation of [creditor, debtor, cents] edges: their sum less a minimum-cost flow of the net positions."""
    node_count = max((max(debt[:2]) for debt in debts), default=0) + 3
    source, sink, positions = node_count - 2, node_count - 1, [0] * node_count
    arcs: list[list[list[int]]] = [[] for _ in range(node_count)]

    def add_arc(tail: int, head: int, capacity: int, cost: int) -> None:
        arcs[tail].append([head, capacity, cost, len(arcs[head])])
        arcs[head].append([tail, 0, -cost, len(arcs[tail]) - 1])

    for creditor, debtor, cents in debts:
        add_arc(creditor, debtor, cents, 1)
        positions[creditor] += cents
        positions[debtor] -= cents
    for index, cents in enumerate(positions):
        if cents:
            add_arc(*((source, index) if cents > 0 else (index, sink)), abs(cents), 0)
    remaining_debt = 0
    while True:
        distances, parents, queue = {source: 0}, {}, [source]
        for tail in queue:
            for arc in arcs[tail]:
                if arc[1] and distances[tail] + arc[2] < distances.get(arc[0], 10**9):
                    distances[arc[0]], parents[arc[0]] = distances[tail] + arc[2], (tail, arc)
                    queue.append(arc[0])
        if sink not in distances:
            return sum(debt[2] for debt in debts) - remaining_debt
        path, head = [], sink
        while head != source:
            head, arc = parents[head]
            path.append(arc)
        cents = min(arc[1] for arc in path)
        remaining_debt += cents * distances[sink]
        for arc in path:
            arc[1] -= cents
            arcs[arc[0]][arc[3]][1] += cents
