package web

import (
	"embed"
	"html/template"
	"io"
)

//go:embed assets uplot
var files embed.FS

var page = template.Must(template.New("page.html.tmpl").Funcs(template.FuncMap{
	"style":  inline[template.CSS],
	"script": inline[template.JS],
	"text":   inline[string],
}).ParseFS(files, "assets/page.html.tmpl"))

func inline[T ~string](name string) (T, error) {
	text, err := files.ReadFile(name)
	return T(text), err
}

// WritePage writes a page that needs no other file and no network. With no view, it asks its server
// for one every second. What is in more comes last, and can be read without scripts.
func WritePage(w io.Writer, title string, view *View, more template.HTML) error {
	return page.Execute(w, struct {
		Title string
		View  *View
		More  template.HTML
	}{title, view, more})
}
