{%- macro write_party(details) -%}
<Nm>{{ self::transliterate_text(details.holder, 70) }}</Nm>
{%- if let (Some(town), Some(country)) = (details.town.as_ref(), details.country.as_ref()) -%}
<PstlAdr><TwnNm>{{ self::transliterate_text(town, 35) }}</TwnNm><Ctry>{{ country }}</Ctry></PstlAdr>
{%- endif -%}
{%- endmacro -%}

{%- macro write_account(details) -%}
<Id>
{%- if let Some(iban) = details.iban %}<IBAN>{{ iban }}</IBAN>{% endif -%}
{%- if let Some(number) = details.account_number %}<Othr><Id>{{ number }}</Id></Othr>{% endif -%}
</Id>
{%- endmacro -%}

{%- macro write_bank(details) -%}
<FinInstnId>
{%- if let Some(bic) = details.bic %}<BICFI>{{ bic }}</BICFI>{% endif -%}
{%- if let (Some(code), None) = (details.bank_code.as_ref(), details.iban.as_ref()) -%}
<ClrSysMmbId><MmbId>{{ code }}</MmbId></ClrSysMmbId>
{%- else if details.bic.is_none() -%}
<Othr><Id>NOTPROVIDED</Id></Othr>
{%- endif -%}
</FinInstnId>
{%- endmacro -%}

<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
  <CstmrCdtTrfInitn>
    <GrpHdr>
      <MsgId>{{ file.id }}</MsgId>
      <CreDtTm>{{ file.created_at.strftime("%FT%TZ") }}</CreDtTm>
      <NbOfTxs>{{ file.payments.len() }}</NbOfTxs>
      <CtrlSum>{{ file.format_sum(file.payments.iter()) }}</CtrlSum>
      <InitgPty><Nm>{{ self::transliterate_text(file.payer.holder, 70) }}</Nm></InitgPty>
    </GrpHdr>
{%- for group in groups %}
    <PmtInf>
      <PmtInfId>{{ file.id }}-{{ loop.index }}</PmtInfId>
      <PmtMtd>TRF</PmtMtd>
      <BtchBookg>false</BtchBookg>
      <NbOfTxs>{{ group.payments.len() }}</NbOfTxs>
      <CtrlSum>{{ file.format_sum(group.payments.iter().copied()) }}</CtrlSum>
  {%- if group.is_sepa %}
      <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>
  {%- endif %}
      <ReqdExctnDt><Dt>{{ file.execution_date }}</Dt></ReqdExctnDt>
      <Dbtr>{% call write_party(file.payer) %}{% endcall %}</Dbtr>
      <DbtrAcct>{% call write_account(file.payer) %}{% endcall %}</DbtrAcct>
      <DbtrAgt>{% call write_bank(file.payer) %}{% endcall %}</DbtrAgt>
      <ChrgBr>{% if group.is_sepa %}SLEV{% else %}SHAR{% endif %}</ChrgBr>
  {%- for payment in group.payments %}
      <CdtTrfTxInf>
        <PmtId><EndToEndId>{{ payment.reference }}</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="{{ file.currency }}">{{ file.format_amount(*payment.amount) }}</InstdAmt></Amt>
    {%- if payment.bank_details.bic.is_some() || payment.bank_details.iban.is_none() %}
        <CdtrAgt>{% call write_bank(payment.bank_details) %}{% endcall %}</CdtrAgt>
    {%- endif %}
        <Cdtr>{% call write_party(payment.bank_details) %}{% endcall %}</Cdtr>
        <CdtrAcct>{% call write_account(payment.bank_details) %}{% endcall %}</CdtrAcct>
        <RmtInf><Ustrd>{{ payment.format_remittance_text() }}</Ustrd></RmtInf>
      </CdtTrfTxInf>
  {%- endfor %}
    </PmtInf>
{%- endfor %}
  </CstmrCdtTrfInitn>
</Document>
