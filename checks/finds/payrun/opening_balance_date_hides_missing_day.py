"""The statement of one day is missing. The next one states its period, and dates its opening balance on the day before. No gap is reported, and the invoice that was paid on the missing day is set off.
The control dates the opening balance on the statement's own day."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_camt, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        firms.run_command(mill, "source", "bank", "--from", firms.get_day(-2))
        import_files(
            firms,
            mill,
            write_sales_list(firms, [("Bakery", "INV-101", firms.get_day(-2), firms.get_day(30), 1000, 1000)]),
        )
        firms.advance_days(2)
        firms.run_command(
            mill, "bank-statement", write_camt(firms, [(-4, "Bank", -5, "Fee")]), "--posted-through", firms.get_day(-3)
        )
        day, balance_day = firms.get_day(-1), firms.get_day(-1 if options.control else -2)
        header = (
            f"<FrToDt><FrDtTm>{day}T00:00:00</FrDtTm><ToDtTm>{day}T23:59:59</ToDtTm></FrToDt><Bal><Tp><CdOrPrtry><Cd>OPBD</Cd></CdOrPrtry></Tp>"
            f'<Amt Ccy="EUR">995.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>{balance_day}</Dt></Dt></Bal>'
        )
        result = firms.run_command(
            mill,
            "bank-statement",
            write_camt(firms, [(-1, "Bank", -5, "Fee")], header),
            "--posted-through",
            day,
            is_checked=False,
        )
        amount = offer_opposite_invoice(firms, 1000)
        print(f"expected exit code 1 and no set-off, got {result.returncode} and {amount}")
        return int(result.returncode == 0 or amount > 0)


driver.run_main(run_scenario, control=0)
