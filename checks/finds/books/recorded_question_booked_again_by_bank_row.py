"""With the source bank, a cheque is in the books before the bank credits it. The owner records the question about it, and the bank row of the same amount
and invoice is booked again a day later without a question. The control leaves the first question open."""

import driver
from books_support import Circle, compare_results, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        for open_amount in 400, 0:
            mill.import_invoices(
                [(bakery, "INV-101", -12, 30, 400, open_amount), (bakery, "INV-102", -10, 30, 1000, 1000)]
            )
        circle.advance_to_day(2)
        mill.import_bank_rows([(0, "Landlord", "Rent", -50)], -20, 1)
        (transfer,) = mill.list_transfers()
        print("question:", transfer["amount"], transfer["message"])
        if not options.control:
            with pass_on_refusal():
                mill.resolve_transfer(transfer, "record")
        circle.advance_to_day(3)
        report = mill.import_bank_rows([(2, "Bakery", "Cheque INV-101", 400)], 2, 2)
        print("rows:", [(item["amount"], item["state"], item["effect"]) for item in report["items"]])
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
