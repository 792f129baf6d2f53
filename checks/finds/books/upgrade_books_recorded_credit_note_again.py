# Not in CI: it needs release 0.5.0
"""Release 3634e900 (SINBROOK_OLD) skips an applied credit note and asks about the reduced invoice, and the owner records that. After the
upgrade, the same sales list books the credit note too. The control uses the new program from the start."""

import os

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    driver.BINARY = os.environ["SINBROOK" if options.control else "SINBROOK_OLD"]
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_invoices([(bakery, "INV-101", -10, 30, 1000, 1000, "Invoice")], "Type", posted_day=-5)
        rows = [(bakery, "INV-101", -10, 30, 1000, 700, "Invoice"), (bakery, "CN-1", -2, -2, 300, 0, "Credit Note")]
        mill.import_invoices(rows, "Type", posted_day=-1)
        circle.advance_to_day(2)
        mill.post_day(1)
        for transfer in mill.list_transfers():
            mill.resolve_transfer(transfer, "record")
        assert mill.get_balance(bakery) == "700.00"
        for node in circle.nodes:
            node.stop_process()
            node.binary = os.environ["SINBROOK"]
            node.start_process()
        circle.wait_until_idle()
        mill.import_invoices(rows, "Type", posted_day=1)
        return compare_results(("balance", "700.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
