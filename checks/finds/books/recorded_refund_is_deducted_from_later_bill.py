"""A firm refunds a customer's overpayment, and resolves the debit as returned. The debit also stays as a payment to that firm, and is
deducted from its later bill, in set-offs and runs. The control's text is the word Refund."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        mill.post_document(bakery, "invoice", "INV-1", 1000)
        text = "Refund" if options.control else "Zuviel gezahlt"
        mill.import_bank_rows([(-4, bakery.name, "INV-1", 1400), (-3, bakery.name, text, -400)], -5, -1)
        for transfer in mill.list_transfers():
            mill.resolve_transfer(transfer, "returned")
        assert mill.get_balance(bakery) == "0.00"
        bakery.post_document(mill, "invoice", "B-1", 1000)
        circle.wait_until_idle()
        return compare_results(("reported as paid", "0.00", mill.get_trustline(bakery)["payables"]["pending_credit"]))


driver.run_main(run_scenario, control=0)
