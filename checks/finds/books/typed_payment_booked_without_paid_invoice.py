"""With the source typed, an invoice is issued and paid between two imports, so the sales list skips it. Its bank credit is listed, and recording it
lowers the other invoices. The control imports the invoice once before it is paid."""

import driver
from books_support import Circle, RequestError, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        open_row = (bakery, "INV-101", -12, 30, 1000, 1000)
        mill.import_invoices([open_row] + [(bakery, "INV-102", -6, 30, 400, 400)] * options.control)
        report = mill.import_invoices([open_row, (bakery, "INV-102", -6, 30, 400, 0)])
        print("rows:", describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if not options.control and has_flagged_row(report, "INV-102"):
            return 0
        mill.import_bank_rows([(-3, "Bakery", "INV-102", 400)])
        for transfer in mill.list_transfers():
            print("listed:", transfer["amount"], transfer["message"])
            try:
                mill.resolve_transfer(transfer, "record")
            except RequestError as error:
                print(error)
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
