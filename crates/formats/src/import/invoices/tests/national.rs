//! The e-invoices of KSeF and FatturaPA.

use super::*;

/// Returns an FA(3) document of `kind` and `total`, with `elements` at the end of its element `Fa`.
fn build_ksef(kind: &str, total: &str, elements: &str) -> String {
    format!(
        "<Faktura xmlns='http://crd.gov.pl/wzor/2025/06/25/13775/'>
         <Podmiot1><DaneIdentyfikacyjne><NIP>1111111111</NIP><Nazwa>Stone Mill</Nazwa></DaneIdentyfikacyjne></Podmiot1>
         <Podmiot2><DaneIdentyfikacyjne><NIP>2222222222</NIP><Nazwa>Piekarnia</Nazwa></DaneIdentyfikacyjne></Podmiot2>
         <Fa><KodWaluty>PLN</KodWaluty><P_1>2027-01-04</P_1><P_2>FV/7</P_2><P_15>{total}</P_15>
         <RodzajFaktury>{kind}</RodzajFaktury>{elements}</Fa></Faktura>"
    )
}

/// Returns the elements of `path` around `text`.
fn nest_elements(path: &str, text: &str) -> String {
    path.rsplit('/').fold(text.into(), |text, name| format!("<{name}>{text}</{name}>"))
}

/// Returns a FatturaPA document of 1,000.00 and 220.00 of VAT, with `elements` in its general data.
fn build_fattura(code: &str, elements: &str, payments: &[&str]) -> String {
    let build_payment = |amount: &&str| {
        let details =
            "<ModalitaPagamento>MP05</ModalitaPagamento><DataScadenzaPagamento>2027-02-03</DataScadenzaPagamento>";
        nest_elements("DatiPagamento/DettaglioPagamento", &(nest_elements("ImportoPagamento", amount) + details))
    };
    let payments: String = payments.iter().map(build_payment).collect();
    let seller = nest_elements("CedentePrestatore/DatiAnagrafici/Anagrafica/Denominazione", "Stone Mill");
    let buyer = nest_elements("CessionarioCommittente/DatiAnagrafici/Anagrafica/Denominazione", "Forno");
    format!(
        "<p:FatturaElettronica xmlns:p='http://ivaservizi.agenziaentrate.gov.it/docs/xsd/fatture/v1.2'>
         <FatturaElettronicaHeader>{seller}{buyer}</FatturaElettronicaHeader>
         <FatturaElettronicaBody><DatiGenerali><DatiGeneraliDocumento><TipoDocumento>{code}</TipoDocumento>
         <Divisa>EUR</Divisa><Data>2027-01-04</Data><Numero>7</Numero>{elements}</DatiGeneraliDocumento></DatiGenerali>
         <DatiBeniServizi><DatiRiepilogo><ImponibileImporto>1000.00</ImponibileImporto><Imposta>220.00</Imposta>
         <EsigibilitaIVA>I</EsigibilitaIVA></DatiRiepilogo></DatiBeniServizi>{payments}
         </FatturaElettronicaBody></p:FatturaElettronica>"
    )
}

/// Returns the open amount of the first document, and its total if a part is prepaid.
fn read_amounts(text: &str) -> String {
    let file = list_file(text, "").unwrap();
    let item = file.items.first().unwrap_or_else(|| panic!("no open document in {file:?}"));
    item.total.map_or(item.amount.to_string(), |total| format!("{} of {total}", item.amount))
}

#[test]
fn reads_a_ksef_invoice_with_its_first_due_date_and_deducts_part_payments() {
    let terms = ["2027-03-03", "2027-02-03"].map(|day| nest_elements("TerminPlatnosci/Termin", day)).concat();
    let expected = ["Invoice FV/7 to Piekarnia: 700.00 PLN 2027-01-04 2027-02-03"];
    assert_content(&build_ksef("VAT", "700", &nest_elements("Platnosc", &terms)), Layout::Ksef, &expected);
    for path in ["Platnosc/ZaplataCzesciowa/KwotaZaplatyCzesciowej", "Rozliczenie/Odliczenia/Kwota"] {
        assert_eq!(read_amounts(&build_ksef("VAT", "700", &nest_elements(path, "200"))), "500.00 of 700.00");
        assert_refusal(&build_ksef("VAT", "700", &nest_elements(path, "800")), "leave -100.00");
    }
    assert_error(&build_ksef("VAT", "700,00", ""), "has a comma");
}

#[test]
fn takes_a_ksef_correction_for_the_difference_that_it_states() {
    let original = nest_elements("DaneFaKorygowanej/NrFaKorygowanej", "FV/3");
    for (total, expected) in [
        ("-123", "CreditNote FV/7 to Piekarnia: 123.00 PLN 2027-01-04 FV/3"),
        ("123", "Invoice FV/7 to Piekarnia: 123.00 PLN 2027-01-04"),
        ("0", "row 0: nothing is left to pay"),
    ] {
        assert_content(&build_ksef("KOR", total, &original), Layout::Ksef, &[expected]);
    }
}

#[test]
fn posts_no_ksef_document_that_is_paid_or_does_not_prove_its_debt() {
    for (total, path, value) in [
        ("700", "Platnosc/Zaplacono", "1"),
        ("-700", "Platnosc/Zaplacono", "1"),
        ("700", "Platnosc/ZnacznikZaplatyCzesciowej", "2"),
        ("700", "FP", "1"),
    ] {
        let file = list_file(build_ksef("VAT", total, &nest_elements(path, value)), "").unwrap();
        assert_eq!((file.items.len(), file.skipped.len()), (0, 1), "{path}");
    }
    let anonymous = build_ksef("UPR", "70", "").replace("<NIP>2222222222</NIP><Nazwa>Piekarnia</Nazwa>", "");
    assert_content(&anonymous, Layout::Ksef, &["row 0: it names no buyer"]);
    assert_refusal(&build_ksef("ZAL", "700", ""), "advance payment");
    assert_refusal(&build_ksef("VAT", "700", &nest_elements("Rozliczenie/Obciazenia/Kwota", "50")), "adds charges");
    let marker = nest_elements("Platnosc/ZnacznikZaplatyCzesciowej", "1");
    assert_refusal(&build_ksef("VAT", "700", &marker), "without an amount");
    let second_buyer = nest_elements("Podmiot3/Rola", "4") + "<Fa>";
    assert_refusal(&build_ksef("VAT", "700", "").replace("<Fa>", &second_buyer), "several buyers");
}

#[test]
fn excludes_a_national_invoice_that_is_factored_or_collected() {
    for (path, value, expected) in [
        ("Platnosc/RachunekBankowyFaktora/NrRB", "PL61", "factor"),
        ("Platnosc/RachunekBankowy/RachunekWlasnyBanku", "1", "factor"),
        ("Platnosc/FormaPlatnosci", "1", "\"cash\""),
        ("Platnosc/FormaPlatnosci", "9", "FormaPlatnosci 9"),
        ("Adnotacje/P_18A", "1", "split payment"),
    ] {
        assert_exclusion(&build_ksef("VAT", "700", &nest_elements(path, value)), expected);
    }
    let transfer = build_fattura("TD01", "", &["1220.00"]);
    assert_exclusion(&transfer.replace("MP05", "MP12"), "\"MP12\" is no bank transfer");
    let factored =
        transfer.replace("<ModalitaPagamento>", "<Beneficiario>River Factor</Beneficiario><ModalitaPagamento>");
    assert_eq!(list_file(factored, "").unwrap().items[0].payee, ["River Factor"]);
    for text in [transfer, build_ksef("VAT", "700", &nest_elements("Platnosc/FormaPlatnosci", "6"))] {
        assert_eq!(list_file(text, "").unwrap().items[0].exclusion, None);
    }
}

#[test]
fn reads_each_document_of_a_fatturapa_file_by_its_type() {
    let credit_note = build_fattura("TD04", "", &[]);
    let start = credit_note.find("<FatturaElettronicaBody>").unwrap();
    let text =
        build_fattura("TD24", "", &["610.00", "610.00"]).replace("</p:FatturaElettronica>", &credit_note[start..]);
    let expected =
        ["Invoice 7 to Forno: 1220.00 EUR 2027-01-04 2027-02-03", "CreditNote 7 to Forno: 1220.00 EUR 2027-01-04"];
    assert_content(&text, Layout::Fatturapa, &expected);
    assert_content(&build_fattura("TD17", "", &[]), Layout::Fatturapa, &["row 0: its type TD17 asks for no payment"]);
    assert_refusal(&build_fattura("TD99", "", &[]), "is not that of an invoice");
    assert_refusal(&credit_note.replace(">1000", ">-1000").replace(">220", ">-220"), "negative amount");
}

#[test]
fn leaves_out_the_tax_that_an_italian_buyer_keeps() {
    let withheld = nest_elements("DatiRitenuta/ImportoRitenuta", "200.00");
    let add_total = |total| withheld.clone() + &nest_elements("ImportoTotaleDocumento", total);
    for elements in [withheld.clone(), add_total("1220.00"), add_total("1020.00")] {
        assert_eq!(read_amounts(&build_fattura("TD06", &elements, &[])), "1020.00");
        assert_eq!(read_amounts(&build_fattura("TD06", &elements, &["1020.00"])), "1020.00");
        assert_eq!(read_amounts(&build_fattura("TD06", &elements, &["520.00"])), "520.00 of 1020.00");
        assert_refusal(&build_fattura("TD06", &elements, &["1220.00"]), "200.00 of tax");
    }
    assert_refusal(&build_fattura("TD06", &add_total("1100.00"), &[]), "does not follow from its total 1100.00");
    assert_eq!(read_amounts(&build_fattura("TD01", "", &[]).replace(">I<", ">S<")), "1000.00");
}
