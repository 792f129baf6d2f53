"""A payment is returned, and the next export lists its invoice as open again with a collection agency as payee. The import reports an exclusion
but applies it to the closed invoice, so the invoice is set off after the approval. The control's export shows the payee one export later."""

import driver
from books_support import Circle, RequestError, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        import_export = lambda payees, day: mill.import_complete_export(
            [(bakery, "INV-101", -30, -10, 1000, 1000, payee) for payee in payees], day, extra_columns="Payee"
        )
        bakery.call_api("PUT", f"/v1/trustlines/{bakery.get_trustline_id(mill)}/set-off", {"payment_run": True})
        import_export([""], -12)
        import_export([], -8)
        print(describe_rows(import_export(["" if options.control else "Northern Collections Ltd"], -4)))
        try:
            bakery.post_document(mill, "approval", "INV-101")
        except RequestError as error:
            print(error)
        print(describe_rows(import_export(["Northern Collections Ltd"], -1)))
        return compare_results(("set-offs of the assigned invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
