"""Two loops cancel one invoice of 1,000.00 in each direction of a trustline. The list of invoices shows only one of them as covered by a provisional
set-off, and the other as open and to be paid."""

from driver import Network, format_amount, parse_amount, run_main
from lifts_support import get_invoices, install_clocks, post_invoices, set_time_of_day, wait_for_balances


def run_scenario(options):
    with Network(4, options.base_port) as network:
        first_loop, second_loop = [(0, 1), (1, 2), (2, 0)], [(1, 0), (0, 3), (3, 1)]
        install_clocks(network), set_time_of_day(network, 12 * 3600)
        network.create_nodes(), network.open_trustlines(first_loop + second_loop[1:], 500000)
        post_invoices(network, first_loop, "A-1"), wait_for_balances(network, first_loop)
        if not options.control:
            post_invoices(network, second_loop, "B-1"), wait_for_balances(network, second_loop)
        is_wrong = False
        for index, peer in ((0, 1), (1, 0)):
            view, invoices = network.get_trustline(index, peer), get_invoices(network, index, peer).values()
            for direction in ("receivable", "payable"):
                listed_amount = format_amount(
                    sum(parse_amount(item["provisional"]) for item in invoices if item["direction"] == direction)
                )
                print(
                    f"f{index} {direction}: expected {view[direction + '_provisional']} as the invoices' provisional part, got {listed_amount}"
                )
                is_wrong |= listed_amount != view[direction + "_provisional"]
        for node in network.nodes[:2]:
            print(node.run_command("invoices").stdout, node.run_command("ageing").stdout, sep="")
        return is_wrong


run_main(run_scenario, control=0)
