"""A bank prints over 110 characters before a run's reference. The supplier's import recognizes it, but its pending credit cuts it off, so `resolve-transfer record` pays another bill and the announced one is never paid."""

import driver
from payrun_support import IBANS, Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        # Twelve numbers exceed 140 characters, so the transfer's text is only the reference.
        for index in range(12):
            firms.run_command(mill, "invoice", "Bakery", f"INV-2027-{index + 1:04}", "100", "--due-date", day)
        firms.run_command(mill, "invoice", "Bakery", "INV-2027-0099", "1500", "--due-date", firms.get_day(7))
        transfers, _ = firms.make_payment_run(bakery)
        firms.advance_days(2)
        prefix = (
            ""
            if options.control
            else f"SEPA credit transfer IBAN: {IBANS[1]} BIC: ABNANL2AXXX Name: Bakery Address: Hoofdstraat 12, Amersfoort Description: "
        )
        firms.import_bank_rows(
            mill, [(day, "Bakery", row["amount"], prefix + row["remittance_text"]) for row in transfers]
        )
        (transfer,) = mill.list_items("/v1/transfers")
        firms.run_command(mill, "resolve-transfer", transfer["id"], "record")
        for _ in range(4):
            firms.advance_days(7)
            rows, result = firms.make_payment_run(bakery)
            transfers += rows
            for row in rows:
                firms.run_command(mill, "confirm-payment", "Bakery", row["reference"])
        print(f"{len(prefix)} characters precede the reference; last run:\n{result.stdout}")
        return report_result("transferred in five weekly runs for bills of 2700.00", 2700, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
