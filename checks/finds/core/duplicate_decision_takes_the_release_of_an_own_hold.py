"""Two firms that trade both ways announce payments under the same reference. After f0 ends f1's announcement with `confirm-payment --duplicate`,
f0's own announcement can never be released or confirmed, and `release` answers that nothing is held."""

from core_support import create_nodes, run_cli
from driver import Network, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        first, second = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1)], 500000)
        own_reference = "2027-01-b" if options.control else "2027-01"
        run_cli(first, "set-off", "f1", "--delay-hours", "48")
        run_cli(first, "invoice", "f1", "A-1", "300.00")
        run_cli(second, "invoice", "f0", "B-1", "1000.00")
        run_cli(second, "announce-payment", "f0", "2027-01", "--invoice", "A-1")
        run_cli(first, "announce-payment", "f1", own_reference, "--invoice", "B-1")
        run_cli(first, "confirm-payment", "f1", "TX-5", "--unannounced", "--amount", "300.00", "--invoice", "A-1")
        run_cli(first, "confirm-payment", "f1", "2027-01", "--duplicate")
        # The bank has rejected f0's transfer, so f0 releases its announcement.
        answer = run_cli(first, "release", "f1", own_reference, expected_status=None)
        held = [(item["number"], item["amount"]) for item in first.list_items("/v1/holds") if item["is_own"]]
        if held:
            run_cli(second, "confirm-payment", "f0", own_reference, expected_status=None)
        print("expected: f0 holds nothing after its release")
        print(f"got: f0 holds {held}; the release answered {answer!r}")
        return bool(held)


run_main(run_scenario, control=0)
