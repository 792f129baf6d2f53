"""A list command prints `To continue: --cursor -N_...`. The same command refuses these arguments, because the cursor starts with a minus."""

import re

from driver import Network, run_main


def run_scenario(options):
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        node, failures = network.nodes[0], []
        for peer in (1, 2):
            assert network.post_document(0, peer, "invoice", f"I{peer}", 1000 * peer)[0] < 300
            assert node.send_request("POST", "/v1/invitations", {"label": f"firm {peer}"})[0] < 300
        for command in (["ageing"], ["invitations"], ["trustlines"], ["invoices"]):
            first_page = node.run_command(*command, "--limit", "1")
            assert first_page.returncode == 0, first_page.stderr
            cursor = re.search(r"To continue: --cursor (\S+)", first_page.stderr)[1]
            arguments = [f"--cursor={cursor}"] if options.control else ["--cursor", cursor]
            second_page = node.run_command(*command, "--limit", "1", *arguments)
            if second_page.returncode:
                failures.append((command, cursor, second_page.stderr.splitlines()[0]))
        print("expected: each command accepts the arguments that it has printed")
        print("got:", *failures or ["no failure"], sep="\n  ")
        return bool(failures)


run_main(run_scenario, control=0)
