"""Two firms invoice each other, and both have an invoice 1001. The bank returns the payment of one. That debit also counts as this
firm's payment of the other, even after it is resolved as returned. The control's bill has another number."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        mill.node.run_command("set-off", bakery.name, "--set-off", "off")
        mill.post_document(bakery, "invoice", "1001", 400)
        bakery.post_document(mill, "invoice", "7001" if options.control else "1001", 1000)
        rows = [(-4, bakery.name, "Invoice 1001", 400), (-2, bakery.name, "Returned payment invoice 1001", -400)]
        mill.import_bank_rows(rows, -5, -1)
        for transfer in mill.list_transfers():
            mill.resolve_transfer(transfer, "returned")
        return compare_results(("reported as paid", "0.00", mill.get_trustline(bakery)["payables"]["pending_credit"]))


driver.run_main(run_scenario, control=0)
