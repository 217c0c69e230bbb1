package kafka

import (
	"reflect"
)

// refusal fills in responses by reflection, because Kafka has some ninety kinds, all of one pattern.
type refusal struct {
	code    int16
	message string
}

// identifiers are the fields by which an answer is matched with its question.
var identifiers = map[string]bool{
	"Topic": true, "TopicID": true, "Partition": true, "Group": true, "Name": true, "Key": true,
	"ResourceType": true, "ResourceName": true, "TransactionalID": true,
}

// mirror makes answer, a struct, the refusal of a question, which is a struct or just an identifier.
func (r refusal) mirror(answer, question reflect.Value) {
	if d, ok := answer.Addr().Interface().(interface{ Default() }); ok {
		d.Default()
	}
	for field, value := range answer.Fields() {
		asked := question
		if question.Kind() == reflect.Struct {
			asked = question.FieldByName(field.Name)
		}
		switch {
		case field.Name == "ErrorCode":
			value.SetInt(int64(r.code))
		case field.Name == "ErrorMessage":
			value.Set(reflect.ValueOf(&r.message))
		case identifiers[field.Name] && asked.IsValid() && asked.Type() == field.Type:
			value.Set(asked)
		case value.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct && question.Kind() == reflect.Struct:
			// A list of outcomes may have another name than the list that it answers.
			_, outcomes := field.Type.Elem().FieldByName("ErrorCode")
			if (asked.Kind() != reflect.Slice || asked.Len() == 0) && (outcomes || !answer.FieldByName("ErrorCode").IsValid()) {
				asked = firstList(question)
			}
			r.mirrorList(value, asked)
		}
	}
}

func (r refusal) mirrorList(answers, questions reflect.Value) {
	if questions.Kind() != reflect.Slice {
		return
	}
	answers.Set(reflect.MakeSlice(answers.Type(), questions.Len(), questions.Len()))
	for i := range questions.Len() {
		r.mirror(answers.Index(i), questions.Index(i))
	}
}

// firstList returns the first that is not empty and not bytes.
func firstList(question reflect.Value) reflect.Value {
	for _, value := range question.Fields() {
		if value.Kind() == reflect.Slice && value.Len() > 0 && value.Type().Elem().Kind() != reflect.Uint8 {
			return value
		}
	}
	return reflect.Value{}
}
