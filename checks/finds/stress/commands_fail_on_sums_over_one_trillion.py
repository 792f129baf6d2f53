"""Three loops of 400 billion on one day make a trustline's provisional amount exceed one trillion. Each command that names that firm then
fails with "unexpected response", also `invoice`, `finalize` and `block` (A8, X9, O9)."""

from driver import Network, run_main, wait_until


def run_scenario(options):
    pairs = [(0, 1), (1, 2), (2, 0)]
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines(pairs, limit=10**14)
        for index in range(2 if options.control else 3):
            for issuer, peer in pairs:
                assert network.post_document(issuer, peer, "invoice", f"LOOP-{index}", 4 * 10**13)[0] == 201
                # The third invoice exceeds the daily approval limit. The approval of the others is refused.
                network.post_document(peer, issuer, "approval", f"LOOP-{index}")
            assert wait_until(lambda: all(network.get_trustline(*pair)["balance"] == "0.00" for pair in pairs), 60), (
                "the loop was not lifted"
            )
        print("provisional:", network.get_trustline(0, 1)["provisional"])
        firm, peer_name, failures = network.nodes[0], network.nodes[1].name, []
        for arguments in [
            ["trustline", peer_name],
            ["invoice", peer_name, "SMALL-1", "5.00"],
            ["limit", peer_name, "--accepted-limit", "9000"],
            ["finalize", peer_name],
            ["block", peer_name],
        ]:
            result = firm.run_command(*arguments)
            if result.returncode != 0:
                failures.append(f"sinbrook {' '.join(arguments)}: {result.stderr.strip()[:130]}")
        print("expected: all five commands exit with 0\ngot:", "\n     ".join(failures) or "no failure")
        return bool(failures)


run_main(run_scenario, control=0)
